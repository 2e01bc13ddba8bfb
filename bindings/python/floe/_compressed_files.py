"""Ends the current member of an open gzip, bzip2 or xz file.

Such a file is a sequence of members. One without its trailer makes every later member unreadable, such as those that a
restored job appends.
"""

import contextlib
import functools
import struct
import sys
from collections.abc import Callable
from typing import Any

_TYPE_NAME_BY_MODULE = {"gzip": "GzipFile", "bz2": "BZ2File", "lzma": "LZMAFile"}
_GZIP_HEADER = b"\x1f\x8b\x08\0\0\0\0\0\0\xff"
_GZIP_LEVEL_BY_EXTRA_FLAGS = {2: 9, 4: 1}
_XZ_MAGIC = b"\xfd7zXZ\0"


class _NextMember:
    """A compressor that writes nothing, not even a header, until it gets data or its file is closed."""

    def __init__(self, create_compressor: Callable[[], Any], header: bytes = b"") -> None:
        self._create_compressor = create_compressor
        self._header = header
        self.compressor: Any = None

    def compress(self, data: Any) -> bytes:
        header, self._header = self._header, b""
        self.compressor = self.compressor or self._create_compressor()
        return header + bytes(self.compressor.compress(data))

    def flush(self, *zlib_mode: int) -> bytes:
        if zlib_mode and self.compressor is None:
            return b""
        return (b"" if self.compressor else self.compress(b"")) + bytes(self.compressor.flush(*zlib_mode))


def list_compressed_file_types() -> list[type]:
    names = _TYPE_NAME_BY_MODULE.items()
    return [getattr(sys.modules[module], name) for module, name in names if hasattr(sys.modules.get(module), name)]


def is_compressed_file(file: object) -> bool:
    """False for a subclass, which may compress in its own way."""
    return type(file) in list_compressed_file_types()


def list_archive_stream_ids(objects: list[Any]) -> set[int]:
    """No job can append to a compressed tar archive, and tarfile's stream mode reads only its first member."""
    archive_type = getattr(sys.modules.get("tarfile"), "TarFile", ())
    return {id(getattr(item, "fileobj", None)) for item in objects if issubclass(type(item), archive_type)}


def get_output_file(file: Any) -> Any:
    return file.fileobj if type(file).__module__ == "gzip" else file._fp


def _read_header(output: Any) -> bytes:
    output.flush()
    with contextlib.suppress(PermissionError), open(f"/proc/self/fd/{output.fileno()}", "rb") as reader:
        return reader.read(len(_GZIP_HEADER))
    return b""


def end_member(file: Any) -> None:
    """Does nothing to a format that has no members, or inside a file of another format."""
    module_name = type(file).__module__
    attribute = "compress" if module_name == "gzip" else "_compressor"
    module, output, compressor = sys.modules[module_name], get_output_file(file), getattr(file, attribute)
    if isinstance(compressor, _NextMember) and compressor.compressor is None:
        return
    if module_name == "lzma" and not isinstance(compressor, _NextMember) and file.tell() == 0:
        return
    header, trailer = _read_header(output), b""
    if module_name == "bz2":
        next_member = _NextMember(module.BZ2Compressor)
    elif module_name == "lzma" and header.startswith(_XZ_MAGIC):
        next_member = _NextMember(functools.partial(module.LZMACompressor, check=header[7]))
    elif module_name == "gzip" and header.startswith(_GZIP_HEADER[:3]):
        level = _GZIP_LEVEL_BY_EXTRA_FLAGS.get(header[8], -1)
        next_member = _NextMember(functools.partial(module.zlib.compressobj, level, wbits=-15), _GZIP_HEADER)
        trailer = struct.pack("<II", file.crc, file.size % 2**32)
        file.crc = file.size = 0
    else:
        return
    setattr(file, attribute, next_member)
    output.write(compressor.flush() + trailer)
    output.flush()
