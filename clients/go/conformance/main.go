// Command conformance executes the commands of docs/development/conformance.md with the Go client.
package main

import (
	"encoding/json"
	"errors"
	"io"
	"log"
	"os"
	"sync"
)

type object = map[string]any

// adapter holds the objects that commands have created, by the ids of those commands.
type adapter struct {
	objects     sync.Map
	outputMutex sync.Mutex
}

// completion waits for the result of a command that has been started.
type completion func() (object, error)

func main() {
	a := new(adapter)
	decoder := json.NewDecoder(os.Stdin)
	for {
		c := new(command)
		if err := decoder.Decode(c); errors.Is(err, io.EOF) {
			return
		} else if err != nil {
			log.Fatal(err)
		}
		// Only the start runs on this goroutine, so that writes start in the order of their lines.
		wait := a.startCommand(c)
		go func() {
			if result, err := wait(); err != nil {
				a.writeLine(c, "error", encodeError(err))
			} else {
				a.writeLine(c, "result", result)
			}
		}()
	}
}

func (a *adapter) writeLine(c *command, field string, value object) {
	if value == nil {
		value = object{}
	}
	a.outputMutex.Lock()
	defer a.outputMutex.Unlock()
	if err := json.NewEncoder(os.Stdout).Encode(object{"id": c.ID, field: value}); err != nil {
		panic(err)
	}
}

func getObject[T any](a *adapter, id int) T {
	value, _ := a.objects.Load(id)
	return value.(T)
}
