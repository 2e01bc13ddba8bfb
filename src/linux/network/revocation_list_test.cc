#include "linux/network/revocation_list.h"

#include <gmock/gmock.h>
#include <openssl/x509.h>

#include "linux/openssl_support.h"
#include "linux/temporary_directory.h"

namespace floe {
namespace {

TEST(RevocationListTest, ListThatIsNoSupersetWithdrawsNoRevocation) {
  const TemporaryDirectory directory;
  const std::filesystem::path authority = directory.get_path() / "authority";
  ASSERT_TRUE(create_certificate_authority(authority));
  const CredentialPaths paths = *issue_node_credentials(authority, NodeId{0}, "host", directory.get_path() / "node");
  for (const NodeId node : {NodeId{1}, NodeId{2}}) {
    RevocationList list = *RevocationList::load(paths);
    ASSERT_TRUE(list.update(*create_revocation_list(authority, {node})));
    ASSERT_TRUE(list.write_file());
  }
  EXPECT_THAT(RevocationList::load(paths)->get_nodes(), testing::ElementsAre(NodeId{1}, NodeId{2}));

  const std::filesystem::path exported_path = directory.get_path() / "etcd.crl";
  RevocationList list = *RevocationList::load(paths);
  ASSERT_TRUE(list.update(*create_revocation_list(authority, {NodeId{3}})));
  ASSERT_TRUE(list.export_file(exported_path));
  const OpenSslPointer<BIO, BIO_free> file(BIO_new_file(exported_path.c_str(), "re"));
  const OpenSslPointer<X509_CRL, X509_CRL_free> exported(d2i_X509_CRL_bio(file.get(), nullptr));
  EXPECT_EQ(sk_X509_REVOKED_num(X509_CRL_get_REVOKED(exported.get())), 3);
}

}  // namespace
}  // namespace floe
