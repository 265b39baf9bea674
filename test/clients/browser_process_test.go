package clients_test

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"plenum/test/harness"
)

// firefoxPreferences keep Firefox from resolving any name, and so from contacting its maker.
const firefoxPreferences = `user_pref("network.dns.disabled", true);
user_pref("network.proxy.type", 0);
user_pref("network.trr.mode", 5);
user_pref("network.captive-portal-service.enabled", false);
user_pref("network.connectivity-service.enabled", false);
`

// runPage serves routes to chromium or firefox, in real time, until the page at path posts JSON to /result.
func runPage(t *testing.T, browser string, routes *http.ServeMux, path string, result any) {
	results := make(chan []byte, 1)
	routes.HandleFunc("POST /result", func(_ http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body) // A partial body is not valid JSON.
		results <- body
	})
	origin := httptest.NewServer(routes)
	defer origin.Close()

	// The browser's other processes can outlast its first, and would make t.TempDir fail to remove the profile.
	profile, err := os.MkdirTemp("", "browser")
	require.NoError(t, err)
	defer os.RemoveAll(profile)
	arguments := append(getChromiumArguments(), "--user-data-dir="+profile, "--use-angle=swiftshader", "--enable-unsafe-swiftshader", "--window-size=800,600")
	if browser == "firefox" {
		require.NoError(t, os.WriteFile(filepath.Join(profile, "user.js"), []byte(firefoxPreferences), 0o600))
		arguments = []string{"--headless", "--no-remote", "--profile", profile}
	}
	command := exec.Command(harness.RequireTool(t, browser), append(arguments, origin.URL+path)...)
	command.Env = []string{"PATH=" + os.Getenv("PATH"), "HOME=" + profile, "TMPDIR=" + profile}
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	require.NoError(t, command.Start())
	defer func() {
		_ = syscall.Kill(-command.Process.Pid, syscall.SIGKILL) // It fails only if the browser has exited.
		_ = command.Wait()                                      // It reports the signal.
	}()
	select {
	case body := <-results:
		require.NoError(t, json.Unmarshal(body, result))
	case <-time.After(scriptTimeout):
		t.Fatalf("%s posted no result within %v", browser, scriptTimeout)
	}
}

// getChromiumArguments returns the arguments of a headless Chromium that reaches only 127.0.0.1.
func getChromiumArguments() []string {
	arguments := []string{
		"--headless", "--disable-quic", "--no-first-run", "--disable-background-networking", "--disable-component-update",
		"--disable-sync", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
	}
	if os.Geteuid() == 0 {
		arguments = append(arguments, "--no-sandbox")
	}
	return arguments
}
