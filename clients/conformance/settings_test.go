package conformance

import (
	"os"
	"path/filepath"
	"strings"
	"unicode/utf16"
)

func (w *world) file(text string) string {
	path := filepath.Join(w.TempDir(), "setting")
	w.must(os.WriteFile(path, []byte(text), 0o600))
	return path
}

func aKeyInAnotherSettingIsRefusedAndNotRepeated(w *world) {
	key := w.cluster.Config().Key
	const private = "MC4CAQAwBQYDK2VwBCIEIA"
	refused := func(name, value, secret string) {
		d := w.driver(longLease, "DRIFTPROOF_"+name+"="+value)
		said := d.start(command{Op: "read", Shard: "dock"}).fails("invalid").Message
		if !strings.Contains(said, "DRIFTPROOF_"+name+" holds a") {
			w.Errorf("the failure does not say that %s holds a key: %s", name, said)
		}
		log, err := os.ReadFile(d.log)
		w.must(err)
		if strings.Contains(strings.ToLower(said+string(log)), strings.ToLower(secret)) {
			w.Errorf("the key in %s was repeated", name)
		}
		d.Kill()
	}
	for name := range strings.FieldsSeq("KEY_FILE ADDR CA TLS ALLOW_CLEARTEXT_KEY EXPECT_CLUSTER ZONE IDENTITY_DIR") {
		refused(name, `"`+key+`"`, key[3:29])
	}
	refused("KEY_FILE", "-----BEGIN PRIVATE KEY-----\n"+private+"\n-----END PRIVATE KEY-----\n", private)
}

func settingsAreTakenAsPeopleSaveThem(w *world) {
	const mark = "\uFEFF"
	key := w.cluster.Config().Key
	ca, err := os.ReadFile(w.cluster.CAFile())
	w.must(err)
	identities := filepath.Join(w.TempDir(), "identities")
	read := command{Op: "read", Shard: "dock"}

	d := w.driver(longLease, "LC_ALL=C.UTF-8", "DRIFTPROOF_KEY="+mark+key+"\r\n", "DRIFTPROOF_KEY_FILE=\n",
		"DRIFTPROOF_ADDR= "+w.cluster.Leader()+"\n", "DRIFTPROOF_CA="+w.cluster.CAFile()+"\r", "DRIFTPROOF_TLS=True\n",
		"DRIFTPROOF_ALLOW_CLEARTEXT_KEY=false ", "DRIFTPROOF_EXPECT_CLUSTER="+w.client.Cluster()+"\n", "DRIFTPROOF_ZONE=East\t",
		"DRIFTPROOF_IDENTITY_DIR="+identities+"\n")
	d.acquire("dock")
	_, err = os.Stat(identities)
	w.must(err)

	w.driver(longLease, "DRIFTPROOF_KEY=", "DRIFTPROOF_KEY_FILE="+w.file(mark+key+" \r\n\r\n")+"\n",
		"DRIFTPROOF_CA="+w.file(mark+strings.ReplaceAll(string(ca), "\n", "\r\n"))).do(read)

	// A file that is not one line of UTF-8 is refused before it is sent: it may be some other secret.
	var wide []byte
	for _, unit := range utf16.Encode([]rune(key)) {
		wide = append(wide, byte(unit), byte(unit>>8))
	}
	for _, text := range []string{string(wide), string(ca)} {
		w.driver(longLease, "DRIFTPROOF_KEY_FILE="+w.file(text)).start(read).fails("invalid")
	}
	wide = []byte{0xff, 0xfe}
	for _, letter := range ca {
		wide = append(wide, letter, 0)
	}
	if r := w.driver(longLease, "DRIFTPROOF_CA="+w.file(string(wide))).start(read).fails("invalid"); !strings.Contains(r.Message, "UTF-16") {
		w.Errorf("a CA file in UTF-16 gave %q", r.Message)
	}
}
