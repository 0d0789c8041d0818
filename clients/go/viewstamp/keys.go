package viewstamp

import (
	"cmp"

	"viewstamp.io/viewstamp.git/clients/go/internal/wire"
)

// Entry is a key with its value. A key may contain any bytes.
type Entry struct {
	Key            string
	Value          []byte
	CreateRevision int64
	ModRevision    int64
	Version        int64
	// SessionID is 0 unless the key is ephemeral.
	SessionID int64
}

// KeyRange selects keys. Create one with [Key], [Prefix] or [Between].
type KeyRange struct {
	start string
	// As in the protocol: empty for the key start alone, and one zero byte for no upper limit.
	end string
}

// Key selects one key.
func Key(key string) KeyRange {
	return KeyRange{start: key}
}

// Prefix selects the keys that start with prefix. The empty prefix selects all keys.
func Prefix(prefix string) KeyRange {
	end := []byte(prefix)
	for len(end) > 0 && end[len(end)-1] == 0xff {
		end = end[:len(end)-1]
	}
	if len(end) > 0 {
		end[len(end)-1]++
	}
	return KeyRange{cmp.Or(prefix, "\x00"), cmp.Or(string(end), "\x00")}
}

// Between selects the keys from start up to, but without, end.
func Between(start, end string) KeyRange {
	// No key is below either of these ends, to which the protocol gives other meanings.
	if end == "" || end == "\x00" {
		return KeyRange{"\x01", "\x01"}
	}
	return KeyRange{cmp.Or(start, "\x00"), end}
}

func (r KeyRange) encodeRead() *wire.RangeRequest {
	return &wire.RangeRequest{Key: []byte(r.start), RangeEnd: []byte(r.end)}
}

func (r KeyRange) encodeDeletion() *wire.DeleteRangeRequest {
	return &wire.DeleteRangeRequest{Key: []byte(r.start), RangeEnd: []byte(r.end)}
}

// Page holds entries in key order, as of Revision.
type Page struct {
	Entries  []Entry
	Revision int64
	HasMore  bool
}

// CASResult is the result of a compare-and-set.
type CASResult struct {
	Succeeded bool
	Revision  int64
	// Current is the key's entry after a mismatch, if the key exists.
	Current *Entry
}

// DeleteResult is the result of a deletion.
type DeleteResult struct {
	DeletedCount int64
	Revision     int64
}

func decodeEntry(message *wire.KeyValue) Entry {
	return Entry{
		Key:            string(message.GetKey()),
		Value:          message.GetValue(),
		CreateRevision: message.GetCreateRevision(),
		ModRevision:    message.GetModRevision(),
		Version:        message.GetVersion(),
		SessionID:      message.GetSessionId(),
	}
}

func decodeEntries(response *wire.RangeResponse) []Entry {
	entries := make([]Entry, len(response.GetKeyValues()))
	for index, message := range response.GetKeyValues() {
		entries[index] = decodeEntry(message)
	}
	return entries
}

func decodeFirstEntry(response *wire.RangeResponse) *Entry {
	if entries := decodeEntries(response); len(entries) > 0 {
		return &entries[0]
	}
	return nil
}
