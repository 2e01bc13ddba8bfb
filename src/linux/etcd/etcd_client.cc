#include "linux/etcd/etcd_client.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <httplib.h>

#include <nlohmann/json.hpp>

namespace floe {
namespace {

using Json = nlohmann::json;

constexpr size_t kMaxQuotedLength = 200;

// The gateway encodes bytes in base64 and 64-bit integers as strings, and omits fields with default values.
std::string encode_bytes(std::string_view bytes) { return absl::Base64Escape({bytes.data(), bytes.size()}); }

/// Returns the string at the JSON pointer `path`, or `default_value`.
std::string get_string(const Json& document, const char* path, const char* default_value = "") {
  const Json::json_pointer pointer(path);
  return document.contains(pointer) && document[pointer].is_string() ? document[pointer].get<std::string>()
                                                                     : default_value;
}

Error make_malformed_error(const std::string& response) {
  return make_error(ErrorCode::kSystem, "etcd sent a malformed response: {}", response.substr(0, kMaxQuotedLength));
}

}  // namespace

EtcdClient::EtcdClient(EtcdEndpoint endpoint, CredentialPaths credentials)
    : endpoint_(std::move(endpoint)), credentials_(std::move(credentials)) {}

EtcdClient::~EtcdClient() = default;

Result<> EtcdClient::check_serving(Duration timeout) {
  FLOE_RETURN_IF_ERROR(send_request("/version", "", timeout));
  return Ok{};
}

Result<VersionedValue> EtcdClient::get(const std::string& key, bool includes_value, Duration timeout) {
  const Json request = {{"key", encode_bytes(key)}, {"keys_only", !includes_value}};
  const auto response = send_request("/v3/kv/range", request.dump(), timeout);
  FLOE_RETURN_IF_ERROR(response);
  const Json document = Json::parse(*response, nullptr, /*allow_exceptions=*/false);
  std::string value;
  uint64_t revision = 0;
  if (!document.contains("header") || !absl::Base64Unescape(get_string(document, "/kvs/0/value"), &value) ||
      !absl::SimpleAtoi(get_string(document, "/kvs/0/mod_revision", "0"), &revision)) {
    return make_malformed_error(*response);
  }
  return VersionedValue{Buffer::copy_from(value), revision};
}

Result<uint64_t> EtcdClient::compare_and_swap(const std::string& key, uint64_t expected_revision, const Buffer& value,
                                              Duration timeout) {
  Json request;
  request["compare"][0] = {{"key", encode_bytes(key)},
                           {"target", "MOD"},
                           {"result", "EQUAL"},
                           {"mod_revision", std::to_string(expected_revision)}};
  request["success"][0]["request_put"] = {{"key", encode_bytes(key)}, {"value", encode_bytes(value.as_text())}};
  const auto response = send_request("/v3/kv/txn", request.dump(), timeout);
  FLOE_RETURN_IF_ERROR(response);
  const Json document = Json::parse(*response, nullptr, /*allow_exceptions=*/false);
  uint64_t revision = 0;
  if (!absl::SimpleAtoi(get_string(document, "/header/revision"), &revision)) {
    return make_malformed_error(*response);
  }
  if (!document.contains("succeeded") || document["succeeded"] == false) {
    return make_error(ErrorCode::kConflict, "the revision of key {} is not {}", key, expected_revision);
  }
  return revision;
}

Result<> EtcdClient::compact_history(uint64_t revision, Duration timeout) {
  const Json request = {{"revision", std::to_string(revision)}};
  FLOE_RETURN_IF_ERROR(send_request("/v3/kv/compaction", request.dump(), timeout));
  return Ok{};
}

std::unique_ptr<httplib::SSLClient> EtcdClient::acquire_connection() {
  if (const std::scoped_lock lock(mutex_); !idle_connections_.empty()) {
    auto connection = std::move(idle_connections_.back());
    idle_connections_.pop_back();
    return connection;
  }
  auto connection = std::make_unique<httplib::SSLClient>(endpoint_.host, endpoint_.port, credentials_.certificate,
                                                         credentials_.private_key);
  connection->set_ca_cert_path(credentials_.authority_certificate);
  if (connection->is_valid()) {
    // A closing alert to a killed member would raise SIGPIPE in the destroying thread.
    SSL_CTX_set_quiet_shutdown(connection->ssl_context(), 1);
  }
  connection->set_keep_alive(true);
  connection->set_tcp_nodelay(true);
  return connection;
}

Result<std::string> EtcdClient::send_request(const std::string& path, const std::string& body, Duration timeout) {
  std::unique_ptr<httplib::SSLClient> connection = acquire_connection();
  if (!connection->is_valid()) {
    return make_error(ErrorCode::kSystem, "cannot load the certificate {} and its key {}",
                      credentials_.certificate.native(), credentials_.private_key.native());
  }
  timeout = std::clamp<Duration>(timeout, 1ms, 1h);  // httplib converts it to an int of milliseconds.
  connection->set_connection_timeout(timeout);
  connection->set_read_timeout(timeout);
  connection->set_write_timeout(timeout);
  httplib::Result response = body.empty() ? connection->Get(path) : connection->Post(path, body, "application/json");
  {
    const std::scoped_lock lock(mutex_);
    idle_connections_.push_back(std::move(connection));
  }
  if (!response) {
    return make_error(ErrorCode::kDisconnected, "etcd at {} did not answer ({} error)", endpoint_.get_url(),
                      httplib::to_string(response.error()));
  }
  if (response->status != 200) {
    return make_error(ErrorCode::kSystem, "etcd at {} answered with status {}: {}", endpoint_.get_url(),
                      response->status, response->body.substr(0, kMaxQuotedLength));
  }
  return std::move(response->body);
}

}  // namespace floe
