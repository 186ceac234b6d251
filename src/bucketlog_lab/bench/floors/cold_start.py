"""The least time from an empty disk to a first answer, for a checkout that fetches only what it reads."""

from bucketlog_lab.bench.floors.setting import Setting

READS_TO_A_RECORD = 4  # `head`, the manifest, a page of a part's index, and a block


def cold_start_s(setting: Setting, site: str, writes: int) -> float:
    """The median of each request that must be made in a row, after a round trip to connect. Python has started."""
    trip_s, profile = setting.link(site).round_trip_s, setting.profile
    return trip_s + READS_TO_A_RECORD * (profile.read.p50_s + trip_s) + writes * (profile.write.p50_s + trip_s)
