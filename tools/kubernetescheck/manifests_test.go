// Package kubernetescheck tests deploy/kubernetes and deploy/container without a container engine.
// It is a module of its own, so that the product does not depend on Kubernetes.
package kubernetescheck

import (
	"bufio"
	"errors"
	"io"
	"os"
	"strings"
	"testing"

	appsv1 "k8s.io/api/apps/v1"
	corev1 "k8s.io/api/core/v1"
	networkingv1 "k8s.io/api/networking/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/labels"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/runtime/serializer"
	"k8s.io/apimachinery/pkg/util/yaml"
	"k8s.io/pod-security-admission/api"
	"k8s.io/pod-security-admission/policy"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// decodeManifests refuses an unknown kind, an unknown or repeated field, and a value of another type.
func decodeManifests(text string) (objects []runtime.Object, _ error) {
	scheme := runtime.NewScheme()
	if err := errors.Join(corev1.AddToScheme(scheme), appsv1.AddToScheme(scheme), networkingv1.AddToScheme(scheme)); err != nil {
		return nil, err
	}
	decoder := serializer.NewCodecFactory(scheme, serializer.EnableStrict).UniversalDeserializer()
	reader := yaml.NewYAMLReader(bufio.NewReader(strings.NewReader(text)))
	for {
		document, err := reader.Read()
		if errors.Is(err, io.EOF) {
			return objects, nil
		} else if err != nil {
			return nil, err
		}
		object, _, err := decoder.Decode(document, nil, nil)
		if err != nil {
			return nil, err
		}
		objects = append(objects, object)
	}
}

func readManifests(t *testing.T) string {
	site, siteErr := os.ReadFile("../../deploy/kubernetes/site.yaml")
	maintenance, maintenanceErr := os.ReadFile("../../deploy/kubernetes/maintenance.yaml")
	requireNoError(t, errors.Join(siteErr, maintenanceErr))
	return string(site) + "---\n" + string(maintenance)
}

// findObject returns the shipped object of type T that has name.
func findObject[T metav1.Object](t *testing.T, name string) (object T) {
	t.Helper()
	objects, err := decodeManifests(readManifests(t))
	requireNoError(t, err)
	for _, candidate := range objects {
		if typed, hasType := candidate.(T); hasType && typed.GetName() == name {
			return typed
		}
	}
	t.Fatalf("the manifests have no %T %q", object, name)
	return object
}

func TestMisspeltFieldIsRefused(t *testing.T) {
	if _, err := decodeManifests(strings.Replace(readManifests(t), "livenessProbe", "livenessprobe", 1)); !runtime.IsStrictDecodingError(err) {
		t.Errorf("the error is %v, expected a strict decoding error", err)
	}
}

func TestPodsMeetTheRestrictedStandard(t *testing.T) {
	evaluator, err := policy.NewEvaluator(policy.DefaultChecks(), nil)
	requireNoError(t, err)
	site, maintenance := findObject[*appsv1.StatefulSet](t, "oncopool-site").Spec.Template, findObject[*corev1.Pod](t, "oncopool-maintenance")
	for _, pod := range []corev1.PodTemplateSpec{site, {ObjectMeta: maintenance.ObjectMeta, Spec: maintenance.Spec}} {
		results := evaluator.EvaluatePod(api.LevelVersion{Level: api.LevelRestricted, Version: api.LatestVersion()}, &pod.ObjectMeta, &pod.Spec)
		if result := policy.AggregateCheckResults(results); !result.Allowed {
			t.Error(result.ForbiddenDetail())
		}
	}
}

func TestSelectorsMatchTheSite(t *testing.T) {
	site := findObject[*appsv1.StatefulSet](t, "oncopool-site").Spec
	for _, selector := range []map[string]string{
		site.Selector.MatchLabels, findObject[*corev1.Service](t, site.ServiceName).Spec.Selector,
		findObject[*networkingv1.NetworkPolicy](t, "oncopool-site").Spec.PodSelector.MatchLabels,
	} {
		if !labels.SelectorFromSet(selector).Matches(labels.Set(site.Template.Labels)) {
			t.Errorf("the selector %v does not match the labels %v", selector, site.Template.Labels)
		}
	}
}
