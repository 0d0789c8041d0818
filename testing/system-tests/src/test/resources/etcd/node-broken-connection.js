// Makes one put whose connection breaks after it is applied, and prints how often it was applied.
const net = require('net');
const { Etcd3 } = require('etcd3');

const [host, port] = process.argv[2].split(':');
const key = `broken-${process.argv[3]}`;
const faultHandling = process.argv[3] === 'no-retries' ? { global: require('cockatiel').noop } : undefined;
const links = [];
const proxy = net.createServer(downstream => {
  const upstream = net.connect(port, host);
  for (const socket of [downstream, upstream]) socket.on('error', () => {});
  downstream.pipe(upstream).pipe(downstream);
  links.push({ downstream, upstream });
});

proxy.listen(0, '127.0.0.1', async () => {
  const observer = new Etcd3({ hosts: process.argv[2] });
  const writer = new Etcd3({ hosts: `127.0.0.1:${proxy.address().port}`, faultHandling });
  // The first write of a connection needs a PING, which the proxy is about to withhold.
  await writer.put(key).value('');
  links.forEach(link => link.upstream.unpipe());
  const put = writer.put(key).value('value').exec().catch(() => {});
  while ((await observer.get(key).string()) !== 'value');
  links.forEach(link => link.downstream.destroy());
  await put;
  console.log(`applied_count=${(await observer.get(key).exec()).kvs[0].version - 1}`);
  process.exit(0);
});
