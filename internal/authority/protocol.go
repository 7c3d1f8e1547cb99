package authority

// The service speaks JSON over HTTPS. Only enrolPath works without a client certificate.
const (
	enrolPath  = "/v1/enrol"
	renewPath  = "/v1/renew"
	updatePath = "/v1/update"

	maxRequestBytes  = 16 << 10
	maxResponseBytes = 64 << 20
)

// certificateRequest is the body of an enrolment or a renewal.
type certificateRequest struct {
	// Secret is the token's secret, in an enrolment.
	Secret string `json:"secret,omitempty"`
	// CSR proves possession of the key. Its subject is ignored.
	CSR []byte `json:"csr"`
}

type certificateResponse struct {
	Certificate []byte `json:"certificate"`
	// Update is set in an enrolment.
	Update *update `json:"update,omitempty"`
}

// updateRequest names what the node holds, which the response then omits.
type updateRequest struct {
	RevocationNumber int64  `json:"revocation_number"`
	FilesDigest      string `json:"files_digest"`
}

type update struct {
	// Revocations is a signed revocation list in PEM form.
	Revocations []byte `json:"revocations,omitempty"`
	// Files holds the shared files by name.
	Files       map[string][]byte `json:"files,omitempty"`
	FilesDigest string            `json:"files_digest,omitempty"`
}
