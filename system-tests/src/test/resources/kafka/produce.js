// Sends the lines KEY:VALUE of standard input. Arguments: topic, id, brokers, token, CA file.
const fs = require('fs')
const readline = require('readline')
const { CompressionTypes, Kafka, Partitioners, logLevel } = require('kafkajs')

async function sendLines(topic, clientId, brokers, password, certificateFile) {
  const producer = new Kafka({
    clientId,
    brokers: brokers.split(','),
    sasl: { mechanism: 'plain', username: 'any', password },
    ssl: { ca: [fs.readFileSync(certificateFile)] },
    // The default of 1 s ends the producer if a busy machine delays a TLS handshake.
    connectionTimeout: 30000,
    logLevel: logLevel.ERROR,
  }).producer({ idempotent: true, createPartitioner: Partitioners.DefaultPartitioner })
  await producer.connect()
  const messages = []
  let isAtEnd = false
  readline
    .createInterface({ input: process.stdin })
    .on('line', line => {
      const [key, value] = line.split(':')
      messages.push({ key, value })
    })
    .on('close', () => (isAtEnd = true))
  while (!isAtEnd || messages.length > 0) {
    await (messages.length > 0
      ? producer.send({ topic, messages: messages.splice(0), compression: CompressionTypes.GZIP })
      : new Promise(resolve => setTimeout(resolve, 5)))
  }
  await producer.disconnect()
}

sendLines(...process.argv.slice(2)).catch(error => {
  console.error(error)
  process.exit(1)
})
