package core

import (
	"bytes"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"log/slog"
	"math/big"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestRotatedFilesAreReadAgainAndAnInvalidOneIsLoggedOnce(t *testing.T) {
	directory := t.TempDir()
	writeFile := func(name, content string) string {
		if err := os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
		return filepath.Join(directory, name)
	}
	key, template := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), &x509.Certificate{SerialNumber: big.NewInt(1)}
	certificate, _ := x509.CreateCertificate(nil, template, template, key.Public(), key)
	files := TLSFiles{
		CAFile:             writeFile("ca", string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}))),
		RevocationListFile: writeFile("revoked", ""),
	}
	var log bytes.Buffer
	state, err := LoadTLS(files, "", writeFile("token", "first\n"), slog.New(slog.NewTextHandler(&log, nil)))
	if err != nil {
		t.Fatal(err)
	}
	writeFile("revoked", "invalid\n")
	for _, content := range []string{"second\n", ""} {
		writeFile("token", content)
		if _, token := state.reloadFiles(); token != "second" {
			t.Errorf("token=%q after content=%q, expected second", token, content)
		}
	}
	if strings.Count(log.String(), "line 1 of RevocationListFile") != 1 {
		t.Errorf("log=%q, expected one warning", log.String())
	}
}
