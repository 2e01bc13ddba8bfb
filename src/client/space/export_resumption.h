#pragma once

#include "base/result.h"
#include "wire/admin.fbs.h"
#include "wire/export_lease.fbs.h"

namespace floe {

/// Whether a request for an open image may have failed because its node left the cluster.
inline bool may_resume_export(const Error& error) {
  return error.code == ErrorCode::kDisconnected || error.code == ErrorCode::kUnavailable ||
         error.code == ErrorCode::kRolledBack;
}

inline wire::ResumeExportRequestT make_resume_request(std::string region, const wire::OpenExportReplyT& image) {
  wire::ResumeExportRequestT request;
  request.region = std::move(region);
  request.lease_id = image.lease_id;
  request.root = std::make_unique<wire::BlobT>(image.root ? *image.root : wire::BlobT{});
  return request;
}

}  // namespace floe
