package main

import (
	"context"
	"errors"
	"strings"

	"viewstamp.io/viewstamp.git/clients/go/viewstamp"
)

// command has the arguments of all operations. A condition or a step of a transaction uses the same type.
type command struct {
	ID     int    `json:"id"`
	Op     string `json:"op"`
	Target int    `json:"target"`

	Endpoints          []string `json:"endpoints"`
	Namespace          string   `json:"namespace"`
	CAFile             string   `json:"ca_file"`
	CertificateFile    string   `json:"certificate_file"`
	KeyFile            string   `json:"key_file"`
	RevocationListFile string   `json:"revocation_list_file"`
	AccessToken        string   `json:"access_token"`

	TimeoutMillis int `json:"timeout_ms"`
	Session       int `json:"session"`
	Fence         *struct {
		Election string `json:"election"`
		Token    int64  `json:"token,string"`
	} `json:"fence"`

	Key              string    `json:"key"`
	Prefix           *string   `json:"prefix"`
	Value            *string   `json:"value"`
	ExpectedRevision int64     `json:"expected_revision,string"`
	ModRevision      int64     `json:"mod_revision,string"`
	StartRevision    int64     `json:"start_revision,string"`
	Delta            int64     `json:"delta,string"`
	Conditions       []command `json:"conditions"`
	Then             []command `json:"then"`
	Otherwise        []command `json:"otherwise"`

	TTLMillis int    `json:"ttl_ms"`
	Election  string `json:"election"`
	AfterFile string `json:"after_file"`

	ShardSet                 string `json:"shard_set"`
	ShardCount               int    `json:"shard_count"`
	Worker                   string `json:"worker"`
	InstanceID               string `json:"instance_id"`
	Weight                   int    `json:"weight"`
	MaxShards                int    `json:"max_shards"`
	ReleaseTimeoutMillis     int    `json:"release_timeout_ms"`
	PreparationTimeoutMillis int    `json:"preparation_timeout_ms"`
	LeaveTimeoutMillis       *int   `json:"leave_timeout_ms"`
	KeyHashing               bool   `json:"key_hashing"`
	NoKeyHashing             bool   `json:"no_key_hashing"`
	Prepare                  bool   `json:"prepare"`
	Zone                     string `json:"zone"`
	Version                  string `json:"version"`
	Shard                    int    `json:"shard"`
	Load                     string `json:"load"`
	Callback                 int    `json:"callback"`
	Fail                     bool   `json:"fail"`
}

func (c *command) getValue() []byte {
	return []byte(*c.Value)
}

func (c *command) getRange() viewstamp.KeyRange {
	if c.Prefix != nil {
		return viewstamp.Prefix(*c.Prefix)
	}
	return viewstamp.Key(c.Key)
}

func (c *command) getTransaction() viewstamp.Transaction {
	transaction := viewstamp.Transaction{Then: decodeOperations(c.Then), Else: decodeOperations(c.Otherwise)}
	for _, condition := range c.Conditions {
		if condition.Value != nil {
			transaction.If = append(transaction.If, viewstamp.ValueEquals(condition.Key, condition.getValue()))
		} else {
			transaction.If = append(transaction.If, viewstamp.ModRevisionEquals(condition.Key, condition.ModRevision))
		}
	}
	return transaction
}

func decodeOperations(steps []command) []viewstamp.Operation {
	var operations []viewstamp.Operation
	for _, step := range steps {
		switch step.Op {
		case "put":
			operations = append(operations, viewstamp.OpPut(step.Key, step.getValue()))
		case "delete":
			operations = append(operations, viewstamp.OpDelete(step.getRange()))
		case "increment":
			operations = append(operations, viewstamp.OpIncrement(step.Key, step.Delta))
		default:
			operations = append(operations, viewstamp.OpGet(step.getRange()))
		}
	}
	return operations
}

// errorTypes lists a cancellation before ErrUnavailable, which it also matches.
var errorTypes = []struct {
	sentinel error
	name     string
}{
	{viewstamp.ErrOutcomeUnknown, "outcome_unknown"},
	{context.Canceled, "cancelled"},
	{viewstamp.ErrUnavailable, "unavailable"},
	{viewstamp.ErrInvalidArgument, "invalid_argument"},
	{viewstamp.ErrFenced, "fenced"},
	{viewstamp.ErrSessionEnded, "session_ended"},
	{viewstamp.ErrCompacted, "compacted"},
	{viewstamp.ErrNamespaceNotFound, "namespace_not_found"},
	{viewstamp.ErrQuotaExceeded, "quota_exceeded"},
}

func encodeError(err error) object {
	for _, errorType := range errorTypes {
		if errors.Is(err, errorType.sentinel) {
			return object{"type": errorType.name, "message": err.Error()}
		}
	}
	typed := &viewstamp.Error{Code: "untyped"}
	errors.As(err, &typed)
	return object{"type": strings.ToLower(typed.Code), "message": err.Error()}
}

func encodeEntry(entry viewstamp.Entry) object {
	return object{
		"key":             entry.Key,
		"value":           string(entry.Value),
		"create_revision": entry.CreateRevision,
		"mod_revision":    entry.ModRevision,
		"version":         entry.Version,
		"session_id":      entry.SessionID,
	}
}

func encodeEntries(entries []viewstamp.Entry) []object {
	encoded := []object{}
	for _, entry := range entries {
		encoded = append(encoded, encodeEntry(entry))
	}
	return encoded
}

func encodeOptionalEntry(entry *viewstamp.Entry) []object {
	if entry == nil {
		return []object{}
	}
	return []object{encodeEntry(*entry)}
}

func encodeTransactionResult(result viewstamp.TransactionResult) object {
	steps := []object{}
	for _, step := range result.Results {
		steps = append(steps, object{
			"entries":           encodeEntries(step.Entries),
			"deleted_count":     step.DeletedCount,
			"incremented_value": step.IncrementedValue,
		})
	}
	return object{"succeeded": result.Succeeded, "revision": result.Revision, "results": steps}
}

func encodeChange(event viewstamp.WatchEvent) object {
	return object{"type": "change", "deleted": event.Deleted, "entry": encodeEntry(event.Entry)}
}

func encodeLeader(leader *viewstamp.Leader) object {
	if leader == nil {
		leader = new(viewstamp.Leader)
	}
	return object{"type": "leader", "token": leader.Token, "value": string(leader.Value)}
}

func encodeOwners(table *viewstamp.ShardOwners) object {
	owners := []object{}
	for shard := range table.ShardCount {
		if owner, ok := table.GetOwner(shard); ok {
			owners = append(owners, object{"shard": shard, "token": owner.Token, "worker": owner.WorkerName})
		}
	}
	return object{"type": "owners", "revision": table.Revision, "shard_count": table.ShardCount, "owners": owners}
}
