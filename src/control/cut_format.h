// Reading and writing the stored records of the control plane. docs/internals/formats.md describes them.
#pragma once

#include <cstdint>
#include <vector>

#include "store/store.h"
#include "wire/cluster_record.fbs.h"

namespace floe {

/// Raise it with every release that stores anything new, anywhere. A node reads its seal before all else, so an earlier
/// release then exits, and cannot rewrite the record without the fields that it does not know.
inline constexpr uint32_t kSealFormatVersion = 2;
/// The version of new cuts. Version 2 added packed manifests, 3 compressed stripes, and 4 packed units and groups.
inline constexpr uint32_t kCutFormatVersion = 4;

inline constexpr const char* kSealFileName = "seal";

Buffer encode_seal(const wire::SealT& seal);
/// Fails with kDataLoss if `bytes` are damaged, and with kInvalidArgument if they have an unknown format version.
Result<wire::SealT> decode_seal(const Buffer& bytes);

Future<wire::CutRootT> read_cut_root(Store& store, wire::BlobT blob);
/// It runs on the compute pool.
using ExtentFilter = Function<bool(const wire::OwnedExtent&)>;
/// With `is_selected`, the result has only those owned extents, and no directory.
Future<wire::ManifestT> read_manifest(Store& store, wire::ManifestReferenceT reference,
                                      ExtentFilter is_selected = nullptr);
/// Packs the extents if they are fragmented.
using StripeObserver = Function<void(std::vector<wire::Location>)>;
/// `observer`, if any, gets the stripes that `manifest` names.
Future<wire::BlobT> write_manifest(Store& store, wire::ManifestT manifest, StripeObserver observer = nullptr);

}  // namespace floe
