package kubernetescheck

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	corev1 "k8s.io/api/core/v1"
)

// sandbox runs a pod's containers with bubblewrap: each as process 1, with the pod's user, its own mounts and a read-only root.
// They share the host's network. The user namespace hides the owners of files, so it does not test fsGroup.
type sandbox struct {
	t *testing.T
	// directory has the unpacked image in bundle/, and each claim, config map and secret under its name.
	directory string
	process   struct {
		Args, Env []string
		Cwd       string
	}
}

func runCommand(t *testing.T, command *exec.Cmd) string {
	t.Helper()
	output, err := command.CombinedOutput()
	if err != nil {
		t.Fatalf("%s: %v\n%s", command, err, output)
	}
	return string(output)
}

// startCommand returns a channel that is closed once command has exited. Its output is logged if the test fails.
func startCommand(t *testing.T, command *exec.Cmd) <-chan struct{} {
	log, err := os.Create(filepath.Join(t.TempDir(), "log"))
	requireNoError(t, err)
	command.Stdout, command.Stderr = log, log
	requireNoError(t, errors.Join(command.Start(), log.Close()))
	exited := make(chan struct{})
	go func() {
		_ = command.Wait() // Callers read command.ProcessState.
		close(exited)
	}()
	t.Cleanup(func() {
		_ = command.Process.Kill() // It may have exited.
		<-exited
		if output, _ := os.ReadFile(log.Name()); t.Failed() {
			t.Logf("%s:\n%s", command, output)
		}
	})
	return exited
}

func waitUntil(t *testing.T, description string, isDone func() bool) {
	t.Helper()
	for deadline := time.Now().Add(2 * time.Minute); !isDone(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("timed out waiting until", description)
		}
	}
}

// newSandbox builds the image of binary, reads it with skopeo as a push does, and unpacks the copy.
func newSandbox(t *testing.T, binary string) *sandbox {
	s := &sandbox{t: t, directory: t.TempDir()}
	runCommand(t, exec.Command("../../deploy/container/build-image", binary, s.directory+"/image"))
	runCommand(t, exec.Command("skopeo", "copy", "oci:"+s.directory+"/image:oncopool", "oci:"+s.directory+"/copy:oncopool"))
	runCommand(t, exec.Command("umoci", "unpack", "--rootless", "--image", s.directory+"/copy:oncopool", s.directory+"/bundle"))
	content, err := os.ReadFile(s.directory + "/bundle/config.json")
	requireNoError(t, errors.Join(err, json.Unmarshal(content, &struct{ Process any }{&s.process})))
	return s
}

func (s *sandbox) writeFile(volumeName, fileName, content string) {
	directory := filepath.Join(s.directory, volumeName)
	requireNoError(s.t, errors.Join(os.MkdirAll(directory, 0o700), os.WriteFile(filepath.Join(directory, fileName), []byte(content), 0o600)))
}

// prepareVolume returns the directory of the pod's volume, whose claim or config map must be in the manifests.
func (s *sandbox) prepareVolume(pod *corev1.PodSpec, volumeName string) string {
	var name string
	switch volume := pod.Volumes[slices.IndexFunc(pod.Volumes, func(volume corev1.Volume) bool { return volume.Name == volumeName })]; {
	case volume.Secret != nil:
		name = volume.Secret.SecretName
	case volume.ConfigMap != nil:
		name = volume.ConfigMap.Name
		for fileName, content := range findObject[*corev1.ConfigMap](s.t, name).Data {
			if fileName == "refresh.toml" {
				content += "settle_time = '1s'\n"
			}
			s.writeFile(name, fileName, content)
		}
	default:
		name = findObject[*corev1.PersistentVolumeClaim](s.t, volume.PersistentVolumeClaim.ClaimName).Name
	}
	directory := filepath.Join(s.directory, name)
	requireNoError(s.t, os.MkdirAll(directory, 0o700))
	return directory
}

func findContainer(pod *corev1.PodSpec, name string) corev1.Container {
	containers := slices.Concat(pod.InitContainers, pod.Containers)
	return containers[slices.IndexFunc(containers, func(container corev1.Container) bool { return container.Name == name })]
}

// newCommand returns the container's own command, or else arguments as `kubectl exec` runs them.
func (s *sandbox) newCommand(pod *corev1.PodSpec, containerName string, arguments ...string) *exec.Cmd {
	container := findContainer(pod, containerName)
	command := exec.Command("bwrap", "--die-with-parent", "--unshare-user", "--unshare-pid", "--as-pid-1", "--chdir", s.process.Cwd,
		"--uid", fmt.Sprint(*pod.SecurityContext.RunAsUser), "--gid", fmt.Sprint(*pod.SecurityContext.RunAsGroup),
		"--bind", s.directory+"/bundle/rootfs", "/", "--dev", "/dev", "--proc", "/proc")
	command.Env = slices.Clone(s.process.Env)
	for _, variable := range container.Env {
		command.Env = append(command.Env, variable.Name+"="+variable.Value)
	}
	for _, mount := range container.VolumeMounts {
		option := "--bind"
		if mount.ReadOnly {
			option = "--ro-bind"
		}
		command.Args = append(command.Args, option, s.prepareVolume(pod, mount.Name), mount.MountPath)
	}
	switch {
	case len(arguments) > 0:
	case len(container.Command) > 0:
		arguments = container.Command
	default:
		arguments = s.process.Args
	}
	command.Args = slices.Concat(command.Args, []string{"--remount-ro", "/"}, arguments)
	return command
}

// startContainer returns a function that sends SIGTERM to process 1, and requires its exit with 0 within the default grace period.
func (s *sandbox) startContainer(pod *corev1.PodSpec, containerName string) (stop func()) {
	reader, writer, err := os.Pipe()
	requireNoError(s.t, err)
	command := s.newCommand(pod, containerName)
	command.Args, command.ExtraFiles = slices.Insert(command.Args, 1, "--info-fd", "3"), []*os.File{writer}
	exited := startCommand(s.t, command)
	var info struct {
		ProcessID int `json:"child-pid"`
	}
	requireNoError(s.t, errors.Join(writer.Close(), json.NewDecoder(reader).Decode(&info), reader.Close()))
	return func() {
		requireNoError(s.t, syscall.Kill(info.ProcessID, syscall.SIGTERM))
		select {
		case <-exited:
			if !command.ProcessState.Success() {
				s.t.Fatalf("container %s ended with %s", containerName, command.ProcessState)
			}
		case <-time.After(corev1.DefaultTerminationGracePeriodSeconds * time.Second):
			s.t.Fatalf("container %s ignores SIGTERM", containerName)
		}
	}
}
