//! The notary, which shows a rollback of every replica.

use super::{ALL, Replicas};

impl Replicas {
    pub async fn assert_the_first_order_keeps_a_name(&self) {
        let (operator, name) = (self.operator(), |it: u8| format!("0-test-{it:03}"));
        for number in 0..40 {
            for order in [vec![number], vec![]] {
                let held = operator.notarize(&name(number), order.into()).await;
                assert_eq!(held.unwrap(), [number][..]);
            }
        }
        let orders = operator.notarized(&name(3)).await.unwrap();
        let expected = (3..40).map(|it| (name(it), vec![it].into()));
        assert_eq!(orders[..37], Vec::from_iter(expected));
    }
}

#[tokio::test]
async fn the_operator_reaches_the_notary_through_any_replica() {
    let replicas = Replicas::start().await;
    replicas.pause(ALL[0]).unwrap();
    replicas.assert_the_first_order_keeps_a_name().await;
    assert!(replicas.dir().join("notary").is_dir());
}
