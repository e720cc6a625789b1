package vfs

import (
	"bytes"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
)

func TestScannerReturnsEachFileFromItsOffset(t *testing.T) {
	var scanner Scanner
	path := filepath.Join(t.TempDir(), "file")
	for _, size := range []int{0, 1, DirectAlignment, scanBlockBytes, (scanDepth+2)*scanBlockBytes + 5} {
		content := make([]byte, size)
		_, _ = rand.NewChaCha8([32]byte{byte(size)}).Read(content) // It never fails.
		err := os.WriteFile(path, content, 0o600)
		if err != nil {
			t.Fatal(err)
		}
		file, err := OS.Open(path)
		if err != nil {
			t.Fatal(err)
		}
		for _, offset := range []int{0, size / 3, size, size + 1} {
			_, err = scanner.Start(file, int64(offset))
			if err != nil {
				t.Fatal(err)
			}
			actual, err := io.ReadAll(&scanner)
			if err != nil || !bytes.Equal(actual, content[min(offset, size):]) {
				t.Fatalf("read %d of %d bytes from offset %d, with error %v", len(actual), size, offset, err)
			}
		}
		scanner.Stop()
		_ = file.Close()
	}
}
