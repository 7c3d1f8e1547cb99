package mcode

import "testing"

func TestOnlySitesOfMetastasisAreDistant(t *testing.T) {
	for name, expected := range map[string]bool{
		"Adenocarcinoma of lung metastatic to mediastinal lymph nodes":                   false,
		"Malignant neoplasm of upper lobe, left bronchus or lung with node metastasis":   false,
		"Lung squamous cell carcinoma with lymph node metastasis":                        false,
		"Adenocarcinoma with regional lymph node metastasis, no distant metastasis":      false,
		"Adenocarcinoma, node-positive, nodal metastasis":                                false,
		"Adenocarcinoma of lung metastatic to liver and lymph nodes":                     true,
		"Adenocarcinoma of lung with lymph node metastasis and contralateral lung mets":  true,
		"Adenocarcinoma of colon with lung and lymph node metastases":                    true,
		"Colon cancer with metastatic carcinoma of liver and metastasis in a lymph node": true,
		"Lung adenocarcinoma with nodal metastases and renal metastases":                 true,
		"Lung adenocarcinoma with lymph node metastasis, metastasis to kidney":           true,
		"Lung adenocarcinoma with nodal metastases and no renal metastases":              false,
		"Lung adenocarcinoma with hilar metastases and subcarinal node metastases":       false,
		"Metastatic breast cancer, node-positive":                                        true,
		"Metastatic adenocarcinoma of lung":                                              true,
	} {
		if actual := findSpread(&resource{Code: concept{Text: name}}, false).isDistant; actual != expected {
			t.Errorf("%q: isDistant is %t, expected %t", name, actual, expected)
		}
	}
}

func TestMetastasisIsRecognizedByItsName(t *testing.T) {
	for name, expected := range map[string]bool{
		"Liver metastases": true, "Metastasis to bone": true, "Brain mets": true, "Peritoneal carcinomatosis": true, "Secondary malignant neoplasm of bone": true,
		"Liver and lung metastases": true, "Metastatic disease to liver": true, "Liver metastases (HCC)": true, "Multiple bilateral lung metastases": true,
		"Brain metastases s/p SRS": true, "Bone metastases from breast cancer": true, "Pain due to bone metastases": true, "Melanoma metastasis": true,
		"Breast cancer with liver metastases": false, "Metastatic breast cancer": false, "No evidence of metastasis": false, "No distant metastases": false,
		"Suspected liver metastases": false, "Rule out brain metastases": false, "Metastatic calcification": false, "Exercise capacity under 4 METs": false, "MetS": false,
	} {
		if actual := isMetastasisName(name); actual != expected {
			t.Errorf("isMetastasisName(%q) is %t, expected %t", name, actual, expected)
		}
	}
}
