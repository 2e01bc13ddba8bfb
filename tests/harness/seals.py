"""Edits of a node's seal. docs/internals/formats.md has its header."""

import struct
from pathlib import Path

SEAL_HEADER_SIZE = 16


def find_field(data: bytearray, reference_offset: int, field_index: int) -> int:
    """Returns the offset of a field of the FlatBuffers table that the word at `reference_offset` refers to."""
    table_offset: int = reference_offset + struct.unpack_from("<I", data, reference_offset)[0]
    vtable_offset = table_offset - struct.unpack_from("<i", data, table_offset)[0]
    field_offset: int = struct.unpack_from("<H", data, vtable_offset + 4 + 2 * field_index)[0]
    return table_offset + field_offset


def write_seal(path: Path, seal: bytearray) -> None:
    """Stores `seal` with the checksum of its present contents."""
    (checksum,) = struct.unpack_from("<I", seal, 8)  # The format version seeds the CRC32C.
    for byte in seal[SEAL_HEADER_SIZE:]:
        checksum ^= byte
        for _ in range(8):
            checksum = (checksum >> 1) ^ (checksum & 1) * 0x82F63B78
    struct.pack_into("<I", seal, 12, checksum)
    path.write_bytes(seal)
