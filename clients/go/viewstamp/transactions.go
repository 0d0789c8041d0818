package viewstamp

import (
	"slices"

	"viewstamp.io/viewstamp.git/clients/go/internal/wire"
)

// Transaction runs Then if all conditions of If hold, and otherwise Else. It is atomic, and takes one revision.
type Transaction struct {
	If   []Condition
	Then []Operation
	Else []Operation
}

// Condition is a comparison with the state before a transaction.
type Condition struct {
	message *wire.Compare
}

// Exists holds if key is present.
func Exists(key string) Condition {
	return Condition{&wire.Compare{Key: []byte(key), Operator: wire.Compare_GREATER, Target: &wire.Compare_Version{}}}
}

// Absent holds if key is not present.
func Absent(key string) Condition {
	return ModRevisionEquals(key, 0)
}

// ModRevisionEquals holds if key was last written at modRevision. That of an absent key is 0.
func ModRevisionEquals(key string, modRevision int64) Condition {
	return Condition{&wire.Compare{Key: []byte(key), Target: &wire.Compare_ModRevision{ModRevision: modRevision}}}
}

// VersionEquals holds if key has been written version times since its creation.
func VersionEquals(key string, version int64) Condition {
	return Condition{&wire.Compare{Key: []byte(key), Target: &wire.Compare_Version{Version: version}}}
}

// ValueEquals holds if key is present and has value.
func ValueEquals(key string, value []byte) Condition {
	return Condition{&wire.Compare{Key: []byte(key), Target: &wire.Compare_Value{Value: value}}}
}

// TokenIsCurrent holds if token is that of its election's current grant.
func TokenIsCurrent(token FencingToken) Condition {
	return Condition{&wire.Compare{Target: &wire.Compare_Fence{Fence: token.encode()}}}
}

// Operation is one step of a transaction.
type Operation struct {
	message *wire.TxnOperation
}

// OpGet reads keys, and sees the earlier steps.
func OpGet(keys KeyRange) Operation {
	request := keys.encodeRead()
	request.RequireComplete = true
	return Operation{&wire.TxnOperation{Body: &wire.TxnOperation_Range{Range: request}}}
}

// OpPut writes a key.
func OpPut(key string, value []byte) Operation {
	return Operation{encodePutStep([]byte(key), value, 0)}
}

// OpDelete deletes keys.
func OpDelete(keys KeyRange) Operation {
	return Operation{&wire.TxnOperation{Body: &wire.TxnOperation_DeleteRange{DeleteRange: keys.encodeDeletion()}}}
}

// OpIncrement adds delta to the value of key, a decimal integer of 64 bits. An absent key counts as 0, and an existing one
// keeps its session. Any other value, or an overflow, fails the transaction with [ErrFailedPrecondition].
func OpIncrement(key string, delta int64) Operation {
	request := &wire.IncrementRequest{Key: []byte(key), Delta: delta}
	return Operation{&wire.TxnOperation{Body: &wire.TxnOperation_Increment{Increment: request}}}
}

func encodePutStep(key, value []byte, sessionID int64) *wire.TxnOperation {
	return &wire.TxnOperation{Body: &wire.TxnOperation_Put{Put: &wire.PutRequest{Key: key, Value: value, SessionId: sessionID}}}
}

// TransactionResult is the result of a transaction.
type TransactionResult struct {
	// Succeeded is true if all conditions have held.
	Succeeded bool
	Revision  int64
	// Results has one element for each operation of the branch that has run.
	Results []OperationResult
}

// OperationResult is the result of one step.
type OperationResult struct {
	// Entries is the result of [OpGet].
	Entries []Entry
	// DeletedCount is the result of [OpDelete].
	DeletedCount int64
	// IncrementedValue is the result of [OpIncrement].
	IncrementedValue int64
}

func (t Transaction) isReadOnly() bool {
	isWrite := func(operation Operation) bool { return operation.message.GetRange() == nil }
	return !slices.ContainsFunc(t.Then, isWrite) && !slices.ContainsFunc(t.Else, isWrite)
}

// encode makes the puts ephemeral unless sessionID is 0.
func (t Transaction) encode(sessionID int64) *wire.TxnRequest {
	request := &wire.TxnRequest{Success: encodeOperations(t.Then, sessionID), Failure: encodeOperations(t.Else, sessionID)}
	for _, condition := range t.If {
		request.Compares = append(request.Compares, condition.message)
	}
	return request
}

func encodeOperations(operations []Operation, sessionID int64) []*wire.TxnOperation {
	messages := make([]*wire.TxnOperation, len(operations))
	for index, operation := range operations {
		messages[index] = operation.message
		if put := operation.message.GetPut(); put != nil && sessionID != 0 {
			messages[index] = encodePutStep(put.Key, put.Value, sessionID)
		}
	}
	return messages
}

func decodeTransactionResult(response *wire.Response) TransactionResult {
	txn, revision := response.GetReadTxn(), response.GetReadTxn().GetRevision()
	if write := response.GetWrite(); write != nil {
		txn, revision = write.GetTxn(), write.Revision
	}
	result := TransactionResult{Succeeded: txn.GetSucceeded(), Revision: revision}
	for _, step := range txn.GetResults() {
		result.Results = append(result.Results, OperationResult{
			Entries:          decodeEntries(step.GetRange()),
			DeletedCount:     step.GetDeleteRange().GetDeletedCount(),
			IncrementedValue: step.GetIncrement().GetValue(),
		})
	}
	return result
}
