"""An exchange, with its call and its reply decoded."""

from dataclasses import dataclass

from tally.v1 import public_pb2 as api

from record import Exchange


@dataclass(frozen=True)
class Decoded:
    exchange: Exchange
    call: api.Call
    reply: api.Reply
    asked: str
    answered: str | None
    height: int | None
    """None for a refusal or a lost connection."""
    intent: bytes
    """Empty unless the call was about a transaction."""

    @classmethod
    def of(cls, exchange: Exchange) -> "Decoded":
        call, reply = api.Call.FromString(exchange.call), api.Reply.FromString(exchange.reply)
        asked, answered = str(call.WhichOneof("body")), reply.WhichOneof("body")
        height = getattr(reply, answered).height if answered and answered != "refusal" else None
        intent = getattr(getattr(call, asked), "intent", b"")
        return cls(exchange, call, reply, asked, answered, height, intent)

    def __str__(self) -> str:
        server, sent = self.exchange.server, self.exchange.sent
        way = self.exchange.way
        return f"{self.asked} to {server} by {way} at {sent:.3f} s, height {self.height}"
