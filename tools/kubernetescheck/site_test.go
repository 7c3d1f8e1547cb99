package kubernetescheck

import (
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	appsv1 "k8s.io/api/apps/v1"
	corev1 "k8s.io/api/core/v1"
)

func findFreeAddress(t *testing.T) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	defer listener.Close()
	return listener.Addr().String()
}

// startNetwork starts an authority, three store nodes and a coordinator on loopback. The result runs a command on the authority's host.
func startNetwork(t *testing.T, binary string) (runOperatorCommand func(commandLine string) string) {
	directory := t.TempDir()
	newCommand := func(commandLine string) *exec.Cmd {
		command := exec.Command(binary, strings.Fields(commandLine)...)
		command.Dir = directory
		return command
	}
	runOperatorCommand = func(commandLine string) string {
		t.Helper()
		command := newCommand(commandLine)
		command.Stderr = t.Output()
		output, err := command.Output()
		requireNoError(t, err)
		return string(output)
	}
	authorityAddress, apiAddress := findFreeAddress(t), findFreeAddress(t)
	runOperatorCommand("network init test --dir authority --authority " + authorityAddress)
	nodes := []struct{ role, name, flags string }{{"store", "s0", ""}, {"store", "s1", ""}, {"store", "s2", ""}, {"coordinator", "c0", "--api-url https://" + apiAddress}}
	for _, node := range nodes {
		token := runOperatorCommand(fmt.Sprintf("network add-%s %s --dir authority --region north --address %s %s", node.role, node.name, findFreeAddress(t), node.flags))
		requireNoError(t, os.WriteFile(filepath.Join(directory, node.name+".token"), []byte(token), 0o600))
	}
	startCommand(t, newCommand("network serve --dir authority"))
	for _, node := range nodes {
		enrolment := fmt.Sprintf("enrol --token-file %s.token --dir %[1]s --admin-address %s", node.name, findFreeAddress(t))
		waitUntil(t, node.name+" is enrolled", func() bool { return newCommand(enrolment).Run() == nil })
		if node.role == "store" {
			runOperatorCommand("store init --config " + node.name + "/node.toml")
		}
		startCommand(t, newCommand(node.role+" run --config "+node.name+"/node.toml"))
	}
	return runOperatorCommand
}

func hasStatusOK(url string) bool {
	response, err := http.Get(url)
	return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
}

// TestSiteRunsFromTheImageAndManifests follows docs/kubernetes.md.
func TestSiteRunsFromTheImageAndManifests(t *testing.T) {
	binary := filepath.Join(t.TempDir(), "oncopool")
	runCommand(t, exec.Command("env", "CGO_ENABLED=0", "go", "build", "-C", "../..", "-o", binary, "./cmd/oncopool"))
	s, runOperatorCommand := newSandbox(t, binary), startNetwork(t, binary)
	pod, maintenance := &findObject[*appsv1.StatefulSet](t, "oncopool-site").Spec.Template.Spec, &findObject[*corev1.Pod](t, "oncopool-maintenance").Spec

	// Only the admin address, the interval and the sandbox's settle_time differ from the manifests.
	site, adminAddress, script := findContainer(pod, "site"), findFreeAddress(t), &findContainer(pod, "enrol").Command[2]
	*script = strings.Replace(*script, fmt.Sprint("0.0.0.0:", site.Ports[0].ContainerPort), adminAddress, 1)
	findContainer(pod, "refresh").Env[0].Value = "1"
	startPod := func() (stop func()) {
		runCommand(t, s.newCommand(pod, "enrol"))
		stopSite, stopRefresh := s.startContainer(pod, "site"), s.startContainer(pod, "refresh")
		waitUntil(t, "the liveness probe passes", func() bool { return hasStatusOK("http://" + adminAddress + site.LivenessProbe.HTTPGet.Path) })
		return func() { stopRefresh(); stopSite() }
	}
	newSiteCommand := func(commandLine string) *exec.Cmd {
		return s.newCommand(pod, "refresh", strings.Fields("oncopool site "+commandLine+" --config site/node.toml")...)
	}
	waitForOutput := func(commandLine, expected string) {
		waitUntil(t, commandLine+" prints "+expected, func() bool {
			output, _ := newSiteCommand(commandLine).Output()
			return strings.Contains(string(output), expected)
		})
	}
	enableSite := func() {
		waitUntil(t, "the site is enabled", func() bool { return newSiteCommand("enable").Run() == nil })
		waitUntil(t, "the site is ready", func() bool { return hasStatusOK("http://" + adminAddress + "/readyz") })
	}

	cases := "patient_id,cancer_type,stage,line,therapy,outcome,biomarkers\n"
	for index := range 20 {
		cases += fmt.Sprintf("p%d,LUAD,IV,1,platinum,%s,\n", index, []string{"PR", "PD"}[index%2])
	}
	s.writeFile("oncopool-exports", "cases.csv", cases)
	s.writeFile("oncopool-enrolment", "token", runOperatorCommand("network add-site st-mary --dir authority --region north"))
	stopPod := startPod()
	waitForOutput("status", "succeeded")
	enableSite()
	catalog := runCommand(t, newSiteCommand("catalog --profiles"))
	secret := runCommand(t, s.newCommand(pod, "refresh", "cat", "site/credentials/secret"))
	stopPod()

	// A new pod needs no token, and does not refresh again.
	requireNoError(t, os.RemoveAll(s.directory+"/oncopool-enrolment"))
	stopPod = startPod()
	waitUntil(t, "the site is ready", func() bool { return hasStatusOK("http://" + adminAddress + "/readyz") })
	runCommand(t, newSiteCommand("refresh --if-due"))
	stopPod()
	backupPaths, _ := filepath.Glob(s.directory + "/oncopool-backups/*")
	if len(backupPaths) != 1 {
		t.Fatalf("the backups are %q, expected one", backupPaths)
	}

	// The site's volume is lost.
	requireNoError(t, os.RemoveAll(s.directory+"/oncopool-site"))
	runMaintenance := func(script, input string) {
		command := s.newCommand(maintenance, "maintenance", "sh", "-c", script)
		command.Stdin = strings.NewReader(input)
		runCommand(t, command)
	}
	runMaintenance("oncopool enrol --token-file /dev/stdin --dir site --admin-address "+adminAddress, runOperatorCommand("network invite st-mary --dir authority"))
	runMaintenance("cat > site/credentials/secret", secret)
	runMaintenance("oncopool site restore --config site/node.toml /var/backups/oncopool/"+filepath.Base(backupPaths[0]), "")
	requireNoError(t, os.RemoveAll(s.directory+"/oncopool-exports"))
	stopPod = startPod()
	enableSite()
	if restored := runCommand(t, newSiteCommand("catalog --profiles")); restored != catalog || !strings.Contains(catalog, "LUAD") {
		t.Errorf("the restored catalog is:\n%s\nexpected one with LUAD that equals:\n%s", restored, catalog)
	}
	stopPod()
}
