"""A throwaway Kafka broker, of the version that the project's tests use, and the scenario in which the cluster follows it."""
import os
import re
import subprocess
import tempfile
import threading
from time import sleep

from . import feed
from .cluster import background, now, say, wait_until
from .operations import expect, must
from .record import NEVER

HERE = os.path.dirname(os.path.abspath(__file__))
PROJECT = os.path.join(HERE, os.pardir, os.pardir)
POM = """<project><modelVersion>4.0.0</modelVersion><groupId>promises</groupId><artifactId>broker</artifactId><version>1</version>
<dependencies><dependency><groupId>org.apache.kafka</groupId><artifactId>kafka_2.13</artifactId><version>{}</version>
</dependency></dependencies></project>"""


def java_home():
    return subprocess.check_output(["bash", "-c", 'source scripts/toolchain.sh; require_jdk; echo "$JAVA_HOME"'], cwd=PROJECT, text=True).strip()


def find_jars():
    """Has Maven set KAFKA_CLASSPATH, unless that is set."""
    if "KAFKA_CLASSPATH" in os.environ:
        return
    with open(os.path.join(PROJECT, "pom.xml")) as project, tempfile.TemporaryDirectory() as folder:
        with open(os.path.join(folder, "pom.xml"), "w") as file:
            file.write(POM.format(re.search("<kafka.version>(.*?)<", project.read())[1]))
        if subprocess.run(["mvn", "-B", "-q", "dependency:build-classpath", "-Dmdep.outputFile=jars"], cwd=folder,
                          env=dict(os.environ, JAVA_HOME=java_home())).returncode == 0:
            with open(os.path.join(folder, "jars")) as file:
                os.environ["KAFKA_CLASSPATH"] = file.read().strip()


class Broker:
    def __init__(self, harness):
        folder, port = os.path.join(harness.folder, "kafka"), harness.port + 8
        os.makedirs(folder)
        self.java = [os.path.join(java_home(), "bin", "java"), "-Xmx512m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1",
                     "-cp", os.environ["KAFKA_CLASSPATH"]]
        self.address, self.settings = f"127.0.0.1:{port}", os.path.join(folder, "server.properties")
        with open(self.settings, "w") as file:
            file.write(f"process.roles=broker,controller\nnode.id=1\ncontroller.quorum.voters=1@127.0.0.1:{port + 1}\n"
                       f"listeners=PLAINTEXT://{self.address},CONTROLLER://127.0.0.1:{port + 1}\ncontroller.listener.names=CONTROLLER\n"
                       f"log.dirs={folder}/data\nlog.cleaner.dedupe.buffer.size=2097152\noffsets.topic.replication.factor=1\n"
                       "transaction.state.log.replication.factor=1\ntransaction.state.log.min.isr=1\ntransaction.state.log.num.partitions=1\n")
        subprocess.run([*self.java, "kafka.tools.StorageTool", "format", "-c", self.settings, "--cluster-id=AAAAAAAAAAAAAAAAAAAABw"],
                       check=True, stdout=subprocess.DEVNULL)
        self.start()
        self.feeder = subprocess.Popen([*self.java, os.path.join(HERE, "Feeder.java"), self.address], text=True,
                                       stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        harness.cleanups += [self.feeder.kill, self.kill]
        self.await_answer()

    def start(self):
        self.process = subprocess.Popen([*self.java, "kafka.Kafka", self.settings], stdout=subprocess.DEVNULL)
        say("start the broker")

    def kill(self):
        self.process.kill()
        self.process.wait()

    def await_answer(self):
        if self.feeder.stdout.readline().strip() != "ok":
            raise RuntimeError("Kafka's producer failed")

    def send(self, number, commits):
        print(number, "commit" if commits else "abort", file=self.feeder.stdin, flush=True)
        self.await_answer()

    def declaration(self):
        return ('[sources.feed]\ntables = { events = "events", latest = "latest" }\n'
                f'[sources.feed.kafka]\nbrokers = "{self.address}"\nformat = "json"\n')


def kafka(stage):
    """Two topics get transactions, of which some abort. Nodes are killed, paused and emptied, the source is reset, and the broker dies."""
    broker = Broker(stage.harness)
    fleet, clients, analysts = stage.open(["ranked_a"], a=4)
    record, turn, going = stage.record, threading.Lock(), [True]
    analysts.more_sql = feed.SQL
    analysts.declare(broker.declaration())

    def streaming(status):
        return [source["state"] for source in status["sources"]] == ["streaming"]

    def produce():
        while going and clients.writing:
            with turn:
                number = len(record.feed) + 1
                record.feed.append(transaction := dict(n=number, commits=number % 7 != 0, sent=now(), acked=NEVER))
                broker.send(number, transaction["commits"])
                transaction["acked"] = now()
            sleep(0.2)

    def look(node):
        def body(cursor):
            began = now()
            cursor.execute(feed.QUERY)
            record.feed_reads.append(dict(node=node, began=began, ended=now(), row=tuple(map(int, cursor.fetchone()))))
            sleep(0.1)
        clients.sessions(node, "reader", body, lambda: clients.reading)
    must(stage, ["P57"], fleet.when(streaming, 60), f"the source does not stream: {fleet.vitals.get('sources')}")
    clients.readers += [background(look, node) for node in fleet.members]
    producing = background(produce)
    analysts.keep_changing([["ranked_a"]])
    sleep(5)
    stage.crash("kill the coordinator", stage.roles()[0], down=4, safety=["P57"])
    leader = stage.roles()[0]
    with stage.fault("pause the coordinator", leader, safety=["P7", "P57"]):
        fleet.freeze(leader)
        sleep(12)
        fleet.thaw(leader)
    leader = stage.roles()[0]
    with stage.fault("reset the source, and the coordinator returns empty", leader, safety=["P57"]):
        expect(stage, ["P58"], (0,), "reset-source", "feed")
        sleep(stage.chance.uniform(0, 0.5))
        fleet.kill(leader)
        fleet.wipe_disk(leader)
        fleet.start(leader)
    stage.crash("kill all", *fleet.members, down=0, safety=["P57"])
    with turn, stage.phase("the broker dies"):
        # What it has acknowledged and the cluster has not read would be charged with the whole outage.
        newest = max(transaction["n"] for transaction in record.feed if transaction["commits"])
        wait_until(lambda: record.feed_reads[-1]["row"][-1] == newest, 60)
        sleep(2)
        broker.kill()
        said = wait_until(lambda: fleet.attempt("SELECT state <> 'fresh' FROM shunt.freshness WHERE name = 'events_total'") == [(True,)], 20)
        record.check(["P58", "P59"], said is not None, "20 s after the broker died, its views are still called fresh")
        broker.start()
        must(stage, ["P50"], fleet.when(streaming, 90), f"the source does not stream again: {fleet.vitals.get('sources')}")
    sleep(8)
    going.clear()
    stage.finish(producing)
    sleep(10)
