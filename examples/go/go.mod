module example

go 1.23

require viewstamp.io/viewstamp.git/clients/go v0.0.0

require google.golang.org/protobuf v1.28.1 // indirect

replace viewstamp.io/viewstamp.git/clients/go => ../../clients/go
