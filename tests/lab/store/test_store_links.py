"""Sites' links against their settings. Real requests are held only to lower bounds, which load cannot break."""

import asyncio
import os
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from types import SimpleNamespace
from urllib.parse import urlsplit

import pytest
from signed_http import ask, begin, connect, sign

from bucketlog_lab.simulation import run
from bucketlog_lab.store import LocalStore, SiteLink
from bucketlog_lab.store.s3.messages import Request
from bucketlog_lab.store.server import connection, exchange, links, tallies
from bucketlog_lab.store.server.injector import Injector, Orders
from bucketlog_lab.store.settings import Settings

FAR = SiteLink(round_trip_s=0.2, bytes_per_s=10e6)


@pytest.fixture
def workers(monkeypatch):
    """Four workers' injectors, on the running loop's clock."""
    for module in links, connection:
        monkeypatch.setattr(module, "time", SimpleNamespace(monotonic=now))
    shared = tallies.Tallies(4)
    injectors = [Injector(shared, worker) for worker in range(4)]
    for injector in injectors:
        injector.obey(Orders(Settings(links={"far": FAR, "office": FAR}), []))
    return injectors


def now():
    return asyncio.get_running_loop().time()


async def carried_in(wire, size, after_s=0):
    await asyncio.sleep(after_s)
    began = now()
    await wire.carry(size, began)
    return now() - began


def test_transfers_share_a_link_evenly_across_workers(workers):
    async def main():
        return await asyncio.gather(*(carried_in(worker.routes["far"].down, 5_000_000) for worker in workers))

    assert run(main()) == pytest.approx([2.0] * 4, rel=0.02)


def test_directions_and_sites_do_not_share_and_idleness_saves_up_nothing(workers):
    async def main():
        wires = [wire for route in workers[0].routes.values() for wire in (route.up, route.down)]
        return await asyncio.gather(*(carried_in(wire, 5_000_000, after_s) for wire in wires for after_s in (0, 60)))

    assert run(main()) == pytest.approx([0.5] * 8, rel=0.01)


def test_a_small_reply_waits_for_one_turn_of_a_large_one(workers):
    async def main():
        large, small = (worker.routes["far"].down for worker in workers[:2])
        return await asyncio.gather(carried_in(large, 50_000_000), carried_in(small, 500, after_s=1))

    assert 0 < run(main())[1] <= (links.TURN_BYTES + 500) / FAR.bytes_per_s


@pytest.mark.parametrize(
    ("client", "is_new", "size", "effect_s", "reply_s"),
    [
        ("far.a", False, 0, 0.1, 0.2),
        ("far.a", True, 0, 0.3, 0.4),
        ("far.a", False, 10**7, 1.1, 1.2),
        ("a", True, 0, 0, 0),
    ],
)
def test_a_request_takes_effect_halfway_through_its_round_trip(
    workers, monkeypatch, client, is_new, size, effect_s, reply_s
):
    moments = []

    async def note(*_, **__):
        moments.append(now())
        return exchange.Reply()

    async def main():
        request = Request("GET", b"", {}, b"", now(), size, is_new, client=client)
        peer, meter = SimpleNamespace(send=note, head_of=lambda _: b""), SimpleNamespace(count=lambda *_: None)
        peer.opened_at = request.arrived_at
        await exchange.Exchange(request, peer, SimpleNamespace(perform=note), workers[0], meter).run()
        return [moment - request.arrived_at for moment in moments]

    monkeypatch.setattr(exchange, "authenticate", lambda *_: None)
    assert run(main()) == pytest.approx([effect_s, reply_s], abs=0.001)


def test_a_new_connection_pays_for_its_handshake(store, url):
    store.set_links({"far": FAR})
    with closing(connect(store)) as kept:
        for least_s in 0.4, 0.2:
            path, headers = sign(store, "GET", url, client="far.a")
            began = time.monotonic()
            kept.request("GET", path, headers=headers)
            kept.getresponse().read()
            assert time.monotonic() - began >= least_s


@pytest.mark.parametrize(("clients", "size"), [(4, 500_000), (40, 50_000)])
def test_a_sites_clients_together_get_no_more_than_its_rate_each_way(tmp_path, clients, size):
    body = os.urandom(size)
    with LocalStore(tmp_path, workers=2) as store, ThreadPoolExecutor(clients) as pool:
        store.set_links({"far": SiteLink(0, 4e6)})
        for method, sent, answer in ("PUT", body, b""), ("GET", b"", body):
            began = time.monotonic()
            asked = [
                pool.submit(ask, store, method, store.url(str(n)), sent, client=f"far.{n}") for n in range(clients)
            ]
            assert all(each.result().body == answer for each in asked)
            assert time.monotonic() - began >= 0.45


def test_a_full_link_holds_up_only_its_own_site_until_it_is_removed(store, url):
    store.write(url, bytes(100_000))
    store.set_links({"slow": SiteLink(0, 1e6), "far": SiteLink(60, 1e6)})
    with closing(begin(store, "GET", url, client="far.a")):
        assert [ask(store, "GET", url, client=client).status for client in ("slow.a", "cloud.a", "a")] == [200] * 3
        assert store.stats().at("far").requests() == 0
    store.set_links({})
    assert ask(store, "GET", url, client="far.a").status == 200


def test_every_byte_on_the_socket_is_counted_for_its_site(store, url):
    address, sent, received = urlsplit(store.endpoint), 0, 0
    for method, body in ("PUT", bytes(100)), ("GET", b""), ("HEAD", b""):
        path, headers = sign(store, method, url, body, client="far.a")
        headers |= {"Host": address.netloc, "Content-Length": len(body), "Connection": "close"}
        lines = [f"{method} {path} HTTP/1.1", *(f"{name}: {value}" for name, value in headers.items()), "", ""]
        with socket.create_connection((address.hostname, address.port)) as raw, raw.makefile("rb") as replies:
            sent += raw.send("\r\n".join(lines).encode() + body)
            received += len(replies.read())
    ask(store, "GET", url, client="office.b")
    far = store.stats().at("far")
    assert (far.by_status(), far.bytes_in(), far.bytes_out()) == ({200: 3}, sent, received)


@pytest.mark.parametrize("settings", [(-1, 1e6), (0.1, 0), (float("nan"), 1e6), (0.1, float("inf"))])
def test_an_impossible_link_is_refused(settings):
    with pytest.raises(ValueError, match="a link needs"):
        SiteLink(*settings)
