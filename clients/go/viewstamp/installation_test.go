package viewstamp

import (
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
)

const modulePath = "viewstamp.io/viewstamp.git/clients/go"

// userProject is a module outside the checkout that contains the examples. Its commands cannot reach a network.
type userProject struct {
	t           *testing.T
	directory   string
	environment []string
}

func createUserProject(t *testing.T) *userProject {
	p := &userProject{t: t, directory: t.TempDir(), environment: os.Environ()}
	protobufDirectory := p.runCommand(".", "go", "list", "-m", "-f", "{{.Dir}}", "google.golang.org/protobuf")
	p.environment = append(p.environment,
		"GOWORK=off", "GOPROXY=file://"+t.TempDir(), "GOSUMDB=off", "GOMODCACHE="+t.TempDir(), "GOFLAGS=-modcacherw -buildvcs=false",
		"GIT_CONFIG_NOSYSTEM=1", "GIT_CONFIG_GLOBAL="+filepath.Join(t.TempDir(), "gitconfig"))
	for key, value := range map[string]string{
		"protocol.allow": "never", "protocol.file.allow": "always", "user.name": "test", "user.email": "test@example.com",
	} {
		p.runCommand(p.directory, "git", "config", "--global", key, value)
	}
	for _, name := range []string{"worker", "router"} {
		checkNoError(t, os.CopyFS(filepath.Join(p.directory, name), os.DirFS("../../../examples/go/"+name)))
	}
	p.runCommand(p.directory, "go", "mod", "init", "example.com/user")
	p.runCommand(p.directory, "go", "mod", "edit", "-replace", "google.golang.org/protobuf="+protobufDirectory)
	return p
}

func (p *userProject) runCommand(directory string, arguments ...string) string {
	p.t.Helper()
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Dir, command.Env = directory, p.environment
	output, err := command.CombinedOutput()
	if err != nil {
		p.t.Fatalf("%q: %v\n%s", arguments, err, output)
	}
	return strings.TrimSpace(string(output))
}

func (p *userProject) startProgram(name string, arguments ...string) *exec.Cmd {
	p.runCommand(p.directory, "go", "build", "-o", name+".bin", "./"+name)
	command := exec.Command(filepath.Join(p.directory, name+".bin"), arguments...)
	command.Env = append(os.Environ(), "VIEWSTAMP_ENDPOINTS="+getEndpoints(p.t))
	checkNoError(p.t, command.Start())
	p.t.Cleanup(func() {
		_ = command.Process.Kill()
		_ = command.Wait()
	})
	return command
}

// checkExamples runs a router and two workers, the second of which takes the shards of the first.
func (p *userProject) checkExamples() {
	t, shardSet := p.t, createName()
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	listener.Close()
	p.startProgram("router", listener.Addr().String(), shardSet)
	namespace := connectToCluster(t)
	for _, name := range []string{"first", "second"} {
		worker := p.startProgram("worker", name, shardSet)
		waitUntil(t, "a route to worker "+name, func() bool {
			response, err := http.Get("http://" + listener.Addr().String() + "/load-42")
			if err != nil {
				return false
			}
			defer response.Body.Close()
			return strings.Contains(string(must(io.ReadAll(response.Body))), "worker "+name)
		})
		waitUntil(t, "a fenced write of worker "+name, func() bool {
			entry := must(namespace.Get(background, "progress/"+shardSet+"/5"))
			return entry != nil && strings.HasPrefix(string(entry.Value), name+" ")
		})
		checkNoError(t, worker.Process.Signal(syscall.SIGTERM))
		checkNoError(t, worker.Wait())
		checkEqual(t, "the owner after the exit", must(namespace.GetLeader(background, shardSet+"/5")), nil)
	}
}

func TestInstallationFromThePackage(t *testing.T) {
	p, packageDirectory := createUserProject(t), t.TempDir()
	p.runCommand(".", "../package", packageDirectory)
	p.runCommand(p.directory, "go", "mod", "edit", "-replace", modulePath+"="+packageDirectory)
	p.runCommand(p.directory, "go", "get", modulePath+"/viewstamp")
	p.checkExamples()
}

func TestInstallationFromAGitURL(t *testing.T) {
	p, repository := createUserProject(t), t.TempDir()
	checkNoError(t, os.CopyFS(filepath.Join(repository, "clients/go"), os.DirFS("..")))
	p.runCommand(repository, "git", "init")
	p.runCommand(repository, "git", "add", ".")
	p.runCommand(repository, "git", "commit", "--message", "Add the client")
	p.runCommand(p.directory, "git", "config", "--global", "url.file://"+repository+".insteadOf", "https://viewstamp.io/viewstamp")
	p.environment = append(p.environment, "GOPRIVATE=viewstamp.io/viewstamp.git")
	p.runCommand(p.directory, "go", "get", modulePath+"/viewstamp")
	p.checkExamples()
}
