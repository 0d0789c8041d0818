// The ".git" lets the go command clone the repository without asking a web server for its location.
module viewstamp.io/viewstamp.git/clients/go

go 1.23

require google.golang.org/protobuf v1.28.1
