"""Sends the lines KEY:VALUE of standard input. Arguments: the topic, then settings as NAME=VALUE."""
import sys

from confluent_kafka import Producer

topic, *settings = sys.argv[1:]
producer = Producer(dict(setting.split("=", 1) for setting in settings))
errors = []


def record_delivery(error, _message):
    if error:
        errors.append(error)


for line in sys.stdin:
    key, value = line.rstrip("\n").split(":", 1)
    producer.produce(topic, value, key, on_delivery=record_delivery)
    producer.poll(0)
producer.flush()
if errors:
    sys.exit(f"{len(errors)} records failed, the first with {errors[0]}")
