// Checks two of Fenceline's checkpoints with the Go project's own note and tlog packages, and then
// offers the newer one to a witness as a plain C2SP client would.
//
// Usage: tlogcheck CLUSTER_KEY_FILE OLD_CHECKPOINT NEW_CHECKPOINT PROOF WITNESS_URL
package main

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"strconv"
	"strings"

	"golang.org/x/mod/sumdb/note"
	"golang.org/x/mod/sumdb/tlog"
)

type signed struct{ Checkpoint, Endorsement string }

func must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		fmt.Println("refused:", err)
		os.Exit(1)
	}
}

func read[T any](file string) T {
	var value T
	check(json.Unmarshal(must(os.ReadFile(file)), &value))
	return value
}

func open(cluster note.Verifier, kept signed) tlog.Tree {
	var signers []note.Verifier
	for _, rest := range strings.Split(kept.Endorsement, "fenceline signing key ")[1:] {
		endorsed := must(note.Open([]byte("fenceline signing key "+rest), note.VerifierList(cluster)))
		signers = append(signers, must(note.NewVerifier(strings.Split(endorsed.Text, "\n")[1])))
	}
	checkpoint := must(note.Open([]byte(kept.Checkpoint), note.VerifierList(signers...)))
	fmt.Println(len(checkpoint.Sigs), "signatures hold;", len(checkpoint.UnverifiedSigs), "other")
	lines := strings.Split(checkpoint.Text, "\n")
	return tlog.Tree{N: must(strconv.ParseInt(lines[1], 10, 64)), Hash: must(tlog.ParseHash(lines[2]))}
}

func main() {
	cluster := must(note.NewVerifier(strings.Fields(string(must(os.ReadFile(os.Args[1]))))[0]))
	newest := read[signed](os.Args[3])
	older, newer := open(cluster, read[signed](os.Args[2])), open(cluster, newest)
	proof := read[struct{ Path tlog.TreeProof }](os.Args[4]).Path
	check(tlog.CheckTree(proof, newer.N, newer.Hash, older.N, older.Hash))
	fmt.Println("the tree has grown")

	body := fmt.Sprintf("old %d\n", older.N)
	for _, hash := range proof {
		body += hash.String() + "\n"
	}
	body += "\n" + newest.Checkpoint
	reply := must(http.Post(os.Args[5]+"/add-checkpoint", "text/plain", strings.NewReader(body)))
	fmt.Println("the witness answers", reply.StatusCode)
	newest.Checkpoint += string(must(io.ReadAll(reply.Body)))
	open(cluster, newest)
}
