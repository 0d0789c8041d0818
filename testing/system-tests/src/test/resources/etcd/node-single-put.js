// Makes one put with the package's default retry policy as soon as standard input ends.
const { Etcd3 } = require('etcd3');

const client = new Etcd3({ hosts: process.argv[2] });
client.put('registration').value('').then(() => console.log('ready'));
process.stdin.resume().on('end', () =>
  client.put('node').value('').exec()
    .then(() => console.log('succeeded'), error => console.log(error.message))
    .finally(() => client.close()));
